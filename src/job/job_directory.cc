#include "job/job_directory.h"

#include "job/fuse_directory.h"

namespace ramvol {

std::unique_ptr<JobDirectory> create_job_directory(JobDirectoryContext context) {
  return std::make_unique<FuseDirectory>(std::move(context));
}

}  // namespace ramvol
