/* The C client. ramvol/client.h states the rules for threads, callbacks and limits.
 *
 * A function that returns ramvol_status stores its message for ramvol_get_last_error() when it
 * fails. Offsets address stream 0, which is the content of a block volume. */
#ifndef RAMVOL_RAMVOL_H_
#define RAMVOL_RAMVOL_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming): C types carry a lower-case prefix. */

#define RAMVOL_MAX_BATCH_BYTES 2097152
#define RAMVOL_MAX_BATCH_EXTENTS 256

typedef enum ramvol_status {
  RAMVOL_OK = 0,
  RAMVOL_INVALID_ARGUMENT = 1, /* Bad input or a limit exceeded. Nothing changed. */
  RAMVOL_NOT_FOUND = 2,
  RAMVOL_ALREADY_EXISTS = 3,
  RAMVOL_BUSY = 4,            /* Another writer holds the attachment. */
  RAMVOL_EXPIRED = 5,         /* The attachment lapsed. The write was never applied. */
  RAMVOL_NO_QUORUM = 6,       /* No majority now. The write was never applied. */
  RAMVOL_LOST = 7,            /* A majority of the anchors is gone for good. */
  RAMVOL_UNKNOWN_OUTCOME = 8, /* The write may or may not be applied. This ends the attachment. */
  RAMVOL_NO_SPACE = 9,        /* Volume quota or fleet capacity. The write was never applied. */
  RAMVOL_PERMISSION_DENIED = 10,
  RAMVOL_READ_ONLY = 11,
  RAMVOL_SYSTEM_ERROR = 12
} ramvol_status;

enum { RAMVOL_KIND_FILES = 0, RAMVOL_KIND_BLOCK = 1 };
/* See AttachMode in ramvol/client.h. */
enum { RAMVOL_ATTACH_READ = 0, RAMVOL_ATTACH_WRITE = 1, RAMVOL_ATTACH_LEASED_READ = 2 };
enum {
  RAMVOL_STATE_HEALTHY = 0,
  RAMVOL_STATE_DEGRADED = 1,
  RAMVOL_STATE_UNAVAILABLE = 2,
  RAMVOL_STATE_LOST = 3
};

typedef struct ramvol_client ramvol_client;
typedef struct ramvol_attachment ramvol_attachment;

typedef struct ramvol_volume_options {
  uint64_t size_bytes;
  int kind;
  const char* near_node; /* NULL: local_node of the config file. */
  uint64_t ttl_ms;       /* 0: the volume is kept until it is deleted. */
} ramvol_volume_options;

/* The strings are valid only during the ramvol_volume_callback. */
typedef struct ramvol_volume_info {
  const char* name;
  int kind;
  int state;
  uint64_t size_bytes;
  const char* leader_node_name; /* Empty if no leader is known. */
  uint64_t raft_term;
  uint64_t writer_term;
} ramvol_volume_info;

/* One part of an atomic batch. */
typedef struct ramvol_operation {
  uint64_t offset;
  uint64_t length;
  const void* data; /* NULL discards the range. */
} ramvol_operation;

/* NOLINTEND(readability-identifier-naming) */

/* Runs on the calling thread, before the call returns. */
typedef void (*ramvol_volume_callback)(void* context, const ramvol_volume_info* info);
/* After a failure, ramvol_get_last_error() returns its message during the callback. */
typedef void (*ramvol_completion_callback)(void* context, ramvol_status status);

/* Returns "<name>: <message>" for the last failure on this thread. Valid until the next one. */
const char* ramvol_get_last_error(void);
/* Returns a stable name such as "no_quorum", or "ok". */
const char* ramvol_get_status_name(ramvol_status status);

/* A NULL `config_path` selects the file that the environment variable RAMVOL_CONFIG names. */
ramvol_status ramvol_open_client(const char* config_path, ramvol_client** client);
/* Its attachments stay usable. Accepts NULL. */
void ramvol_close_client(ramvol_client* client);

ramvol_status ramvol_create_volume(ramvol_client* client, const char* name,
                                   const ramvol_volume_options* options);
ramvol_status ramvol_delete_volume(ramvol_client* client, const char* name);
ramvol_status ramvol_get_volume_info(ramvol_client* client, const char* name,
                                     ramvol_volume_callback callback, void* context);
ramvol_status ramvol_list_volumes(ramvol_client* client, ramvol_volume_callback callback,
                                  void* context);

/* Waits for up to `busy_timeout_ms` for another writer. UINT64_MAX waits indefinitely. */
ramvol_status ramvol_attach_volume(ramvol_client* client, const char* name, int mode,
                                   uint64_t busy_timeout_ms, ramvol_attachment** attachment);
/* Waits for the submitted writes, then ends the attachment so that a successor need not wait. */
ramvol_status ramvol_release_attachment(ramvol_attachment* attachment);
/* Frees the handle. Without a release, a successor waits for up to 10 s. Accepts NULL. */
void ramvol_close_attachment(ramvol_attachment* attachment);

/* Both return 0 for NULL. The writer term of a read attachment is 0. */
uint64_t ramvol_get_size_bytes(const ramvol_attachment* attachment);
uint64_t ramvol_get_writer_term(const ramvol_attachment* attachment);

ramvol_status ramvol_read_bytes(ramvol_attachment* attachment, uint64_t offset, void* output,
                                size_t length);
ramvol_status ramvol_write_bytes(ramvol_attachment* attachment, uint64_t offset, const void* data,
                                 size_t length);
ramvol_status ramvol_discard_bytes(ramvol_attachment* attachment, uint64_t offset, uint64_t length);
/* Applies the operations in order, all or none. */
ramvol_status ramvol_write_batch(ramvol_attachment* attachment, const ramvol_operation* operations,
                                 size_t operation_count);

/* If these return RAMVOL_OK, `callback` runs exactly once; otherwise it does not run. `output` and
 * the data of the operations must stay valid until then. The array itself need not. */
ramvol_status ramvol_read_bytes_async(ramvol_attachment* attachment, uint64_t offset, void* output,
                                      size_t length, ramvol_completion_callback callback,
                                      void* context);
ramvol_status ramvol_write_batch_async(ramvol_attachment* attachment,
                                       const ramvol_operation* operations, size_t operation_count,
                                       ramvol_completion_callback callback, void* context);

#ifdef __cplusplus
}
#endif

#endif /* RAMVOL_RAMVOL_H_ */
