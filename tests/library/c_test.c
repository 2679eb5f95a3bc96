/* Calls every function of the C API on the cluster that RAMVOL_CONFIG names. */
#include <ramvol/ramvol.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define VOLUME_BYTES (8 << 20)

static void check_condition(int is_true, const char* condition, int line) {
  if (!is_true) {
    fprintf(stderr, "line %d: expected %s; last error: %s\n", line, condition,
            ramvol_get_last_error());
    exit(1);
  }
}

#define CHECK(condition) check_condition(condition, #condition, __LINE__)

struct Completion {
  sem_t semaphore;
  ramvol_status status;
};

static void store_status(void* context, ramvol_status status) {
  struct Completion* completion = context;
  completion->status = status;
  sem_post(&completion->semaphore);
}

static ramvol_status wait_for_status(struct Completion* completion) {
  CHECK(sem_wait(&completion->semaphore) == 0);
  return completion->status;
}

static void count_test_volume(void* context, const ramvol_volume_info* info) {
  *(int*)context += strcmp(info->name, "c-test") == 0 && info->kind == RAMVOL_KIND_BLOCK &&
                    info->size_bytes == VOLUME_BYTES;
}

static void test_volume_creation(ramvol_client* client) {
  ramvol_volume_options options = {.size_bytes = VOLUME_BYTES, .kind = 256};
  int match_count = 0;
  CHECK(ramvol_create_volume(client, "c-test", &options) == RAMVOL_INVALID_ARGUMENT);
  options.kind = RAMVOL_KIND_BLOCK;
  CHECK(ramvol_create_volume(client, NULL, &options) == RAMVOL_INVALID_ARGUMENT);
  CHECK(strcmp(ramvol_get_last_error(), "invalid_argument: name is NULL") == 0);
  CHECK(ramvol_create_volume(client, "c-test", &options) == RAMVOL_OK);
  CHECK(ramvol_create_volume(client, "c-test", &options) == RAMVOL_ALREADY_EXISTS);
  CHECK(ramvol_get_volume_info(client, "c-test", count_test_volume, &match_count) == RAMVOL_OK);
  CHECK(ramvol_list_volumes(client, count_test_volume, &match_count) == RAMVOL_OK);
  CHECK(match_count == 2);
}

static void test_blocking_io(ramvol_attachment* writer, ramvol_attachment* reader) {
  static char large_buffer[RAMVOL_MAX_BATCH_BYTES + 1];
  const ramvol_operation operations[] = {{4095, 2, "XY"}, {4098, 1, NULL}};
  char output[7];
  CHECK(ramvol_write_bytes(writer, 4094, "abcdef", 6) == RAMVOL_OK);
  CHECK(ramvol_write_batch(writer, operations, 2) == RAMVOL_OK);
  CHECK(ramvol_discard_bytes(writer, 0, 4095) == RAMVOL_OK);
  CHECK(ramvol_read_bytes(reader, 4094, output, sizeof(output)) == RAMVOL_OK);
  CHECK(memcmp(output, "\0XYd\0f\0", sizeof(output)) == 0);

  CHECK(ramvol_write_bytes(reader, 0, "a", 1) == RAMVOL_READ_ONLY);
  CHECK(ramvol_write_bytes(writer, VOLUME_BYTES, "a", 1) == RAMVOL_INVALID_ARGUMENT);
  CHECK(ramvol_write_bytes(writer, 0, large_buffer, sizeof(large_buffer)) ==
        RAMVOL_INVALID_ARGUMENT);
  CHECK(ramvol_read_bytes(reader, 0, large_buffer, sizeof(large_buffer)) ==
        RAMVOL_INVALID_ARGUMENT);
}

static void test_asynchronous_io(ramvol_attachment* writer, ramvol_attachment* reader) {
  const ramvol_operation operation = {100, 5, "async"};
  struct Completion completion;
  char output[5];
  CHECK(sem_init(&completion.semaphore, 0, 0) == 0);
  CHECK(ramvol_write_batch_async(writer, &operation, 1, store_status, &completion) == RAMVOL_OK);
  CHECK(wait_for_status(&completion) == RAMVOL_OK);
  CHECK(ramvol_read_bytes_async(reader, 100, output, 5, store_status, &completion) == RAMVOL_OK);
  CHECK(wait_for_status(&completion) == RAMVOL_OK && memcmp(output, "async", 5) == 0);
  CHECK(ramvol_write_batch_async(reader, &operation, 1, store_status, &completion) == RAMVOL_OK);
  CHECK(wait_for_status(&completion) == RAMVOL_READ_ONLY);
}

int main(void) {
  ramvol_client* client = NULL;
  ramvol_attachment* writer = NULL;
  ramvol_attachment* reader = NULL;
  ramvol_attachment* successor = NULL;
  CHECK(ramvol_open_client("missing.toml", &client) == RAMVOL_INVALID_ARGUMENT);
  CHECK(ramvol_open_client("", &client) == RAMVOL_INVALID_ARGUMENT);
  CHECK(ramvol_open_client(NULL, &client) == RAMVOL_OK);
  test_volume_creation(client);

  CHECK(ramvol_attach_volume(client, "c-test", RAMVOL_ATTACH_WRITE, 0, &writer) == RAMVOL_OK);
  CHECK(ramvol_attach_volume(client, "c-test", RAMVOL_ATTACH_READ, 0, &reader) == RAMVOL_OK);
  CHECK(ramvol_get_size_bytes(reader) == VOLUME_BYTES);
  test_blocking_io(writer, reader);
  test_asynchronous_io(writer, reader);

  CHECK(ramvol_attach_volume(client, "c-test", RAMVOL_ATTACH_WRITE, 0, &successor) == RAMVOL_BUSY);
  CHECK(strcmp(ramvol_get_status_name(RAMVOL_BUSY), "busy") == 0);
  CHECK(ramvol_release_attachment(writer) == RAMVOL_OK);
  CHECK(ramvol_attach_volume(client, "c-test", RAMVOL_ATTACH_WRITE, UINT64_MAX, &successor) ==
        RAMVOL_OK);
  CHECK(ramvol_get_writer_term(successor) == ramvol_get_writer_term(writer) + 1);
  CHECK(ramvol_release_attachment(successor) == RAMVOL_OK);

  CHECK(ramvol_delete_volume(client, "c-test") == RAMVOL_OK);
  CHECK(ramvol_delete_volume(client, "c-test") == RAMVOL_NOT_FOUND);
  ramvol_close_client(client);
  ramvol_close_attachment(writer);
  ramvol_close_attachment(reader);
  ramvol_close_attachment(successor);
  return 0;
}
