// The action's post step: publishes the directory if the job allows it, and always unmounts it.
'use strict';

const {getInput, printAnnotation, runRamvol, runStep} = require('./runner.cjs');

// A cancellation kills writers in the middle of a file, so it never publishes.
const PUBLISHING_STATUSES = {success: ['success'], completion: ['success', 'failure'], never: []};

runStep(() => {
  if (!process.env.STATE_mount) {
    return;  // The main step has failed, and a mount on its path is not this job's.
  }
  const {path, isCache, publishCondition} = JSON.parse(process.env.STATE_mount);
  const jobStatus = getInput('job-status');
  const shouldPublish = PUBLISHING_STATUSES[publishCondition].includes(jobStatus);
  const {report, error} = runRamvol('unmount', ...shouldPublish ? ['--publish'] : [], path);
  const isStillMounted = error?.startsWith('busy:');
  if (isStillMounted) {
    runRamvol('unmount', path);
  }
  const outcome = report?.published ? 'published' : 'did not publish';
  console.log(`Unmounted ${path} after job-status=${jobStatus}, and ${outcome} it`);
  console.log(JSON.stringify(report));
  const message = isStillMounted ?
      `${path} is not published, because a process still wrote there. Stop it in the last step` :
      error;
  if (error && shouldPublish && !isCache) {
    throw new Error(message);
  }
  if (error) {
    printAnnotation('warning', message);
  }
});
