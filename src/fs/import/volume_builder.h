// Writes a whole tree into an empty volume that nobody else can read yet.
//
// File data goes out in full batches as it arrives. The metadata stays in memory, and is written
// once at the end, so the volume is an empty file system until it has the whole tree. Not
// thread-safe.
#pragma once

#include <memory>

#include "fs/tree/file_tree.h"

namespace ramvol {

// A batch whose writes borrow their data from `buffer`.
struct ImportBatch {
  static constexpr std::size_t kBufferBytes = 1 * kMiB;

  WriteBatch operations;
  std::unique_ptr<std::byte[]> buffer;
};

// Takes the batches of an import, in order. Both methods may block, and fail once the import has.
class BatchSink {
 public:
  virtual ~BatchSink() = default;

  // Returns a batch with a buffer and no operation.
  virtual Result<ImportBatch> acquire_batch() = 0;
  virtual Result<void> submit_batch(ImportBatch batch) = 0;
  // Fails if the import has failed or was cancelled. A source calls it while it waits for input.
  virtual Result<void> check_import() = 0;
};

struct ImportedInode {
  InodeAttributes attributes;  // The builder sets inode_id, and the size of all but regular files.
  std::string link_target;
  ExtendedAttributes::Values extended_attributes;  // The builder omits those of other namespaces.
};

enum class ImportQuota : std::uint8_t {
  // The tree must leave the reserves of SpaceBudget free, so that a writer or a clone of the same
  // size can mount it.
  kWritable,
  // The caller has bounded the tree with ImportCost. The limit on metadata still applies.
  kGuaranteedByCaller,
};

// Upper bounds of what an import stores, from which a caller can compute limits for its source.
struct ImportCost {
  // For an inode with one name and at most 128 bytes of link target, for each further name, and for
  // this many bytes of extended attributes.
  static constexpr std::uint64_t kInodeBytes = 1024;
  // For a page of data that lies between two holes, or for a longer link target.
  static constexpr std::uint64_t kPageBytes = kPageSize + 64;
  static constexpr std::uint64_t kFixedBytes = 64 * kKiB;
};

// After an error other than the kInvalidArgument of update_inode(), the builder must be discarded.
class VolumeBuilder {
 public:
  // Fills its whole argument with the bytes of a file at `offset`.
  using DataReader = std::function<Result<void>(std::uint64_t offset, MutableBytes destination)>;

  VolumeBuilder(BatchSink& sink, std::uint64_t volume_size_bytes, ImportQuota quota)
      : sink_(sink), total_pages_(volume_size_bytes / kPageSize), quota_(quota) {}

  // Adds an inode that has no name yet.
  Result<InodeId> add_inode(const ImportedInode& inode);
  // Replaces the attributes of an inode, and adds to its extended ones. Its type must be the same.
  Result<void> update_inode(InodeId inode_id, const ImportedInode& inode);
  // `name` must be unused. A directory can have only one name.
  Result<void> add_entry(InodeId parent_id, std::string_view name, InodeId inode_id);
  // The entry must exist, and not be a directory. Deletes an inode that loses its last name.
  Result<void> remove_entry(InodeId parent_id, std::string_view name);
  // Deletes an inode that has no name, and frees its pages.
  Result<void> delete_inode(InodeId inode_id);
  // Stores the bytes [offset, offset + length) of a regular file, which are within its size.
  Result<void> write_data(InodeId inode_id, std::uint64_t offset, std::uint64_t length,
                          const DataReader& read_data);
  Result<void> write_data(InodeId inode_id, std::uint64_t offset, Bytes data);
  // Submits the batch that is not full yet.
  Result<void> flush_batch();
  // Writes the metadata. Every inode must have a name.
  Result<void> finish_volume();

  [[nodiscard]] Result<void> check_import() const { return sink_.check_import(); }
  [[nodiscard]] const FileTree& get_tree() const { return tree_; }
  [[nodiscard]] std::uint64_t get_total_pages() const { return total_pages_; }

 private:
  // Returns false if the record contradicts the tree.
  template <Record Body>
  bool apply_record(RecordType type, const Body& body, std::string_view text = {});
  Result<void> set_inode(RecordType type, InodeId inode_id, const ImportedInode& inode);
  [[nodiscard]] Result<void> check_quota() const;
  // Makes room for one more operation, and for a page of data.
  Result<void> prepare_batch();
  Result<void> write_stream(const Extent& extent, const DataReader& read_data);
  Result<void> write_bytes(std::uint64_t stream_id, std::uint64_t offset, Bytes bytes);
  // Does nothing for a small tree, or if the index does not fit.
  Result<void> write_index(const Superblock& superblock);

  BatchSink& sink_;
  std::uint64_t total_pages_;
  ImportQuota quota_;
  FileTree tree_;
  std::uint32_t format_version_ = kBaseFormatVersion;
  ImportBatch batch_;  // Has no buffer before its first operation.
  std::vector<std::byte> record_;
};

// A tree outside ramvol.
class TreeSource {
 public:
  virtual ~TreeSource() = default;

  // Adds the whole tree to `builder`, and sets the attributes of its root directory. May block.
  virtual Result<void> read_tree(VolumeBuilder& builder) = 0;
};

// Returns the end of an untrusted name or path, quoted and escaped for an error message.
std::string quote_name(std::string_view name);

// Returns whether a volume stores the extended attribute `name`.
bool is_stored_attribute_name(std::string_view name);

}  // namespace ramvol
