// Shows one file through FUSE, and delays each read of it. Under a loop device, that makes a disk whose reads are slow.
//
//     slow_disk BACKING_FILE MOUNT_POINT DELAY_US
//
// The mount point is a file too. SIGUSR1 ends the delay.

#define _GNU_SOURCE
#define FUSE_USE_VERSION 312

#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int backing;
static volatile sig_atomic_t delay_us;

static int describe(const char *path, struct stat *status, struct fuse_file_info *file) {
  return fstat(backing, status) ? -errno : 0;
}

// The backing file is opened for direct I/O, so that no page cache outside the nodes' limits holds their data.
static int slow_read(const char *path, char *into, size_t size, off_t offset, struct fuse_file_info *file) {
  if (delay_us) usleep(delay_us);
  char *aligned = aligned_alloc(4096, size);
  int result = pread(backing, aligned, size, offset) == (ssize_t)size ? size : -EIO;
  memcpy(into, aligned, size);
  free(aligned);
  return result;
}

static int plain_write(const char *path, const char *from, size_t size, off_t offset, struct fuse_file_info *file) {
  char *aligned = memcpy(aligned_alloc(4096, size), from, size);
  int result = pwrite(backing, aligned, size, offset) == (ssize_t)size ? size : -EIO;
  free(aligned);
  return result;
}

// The defaults would serve a dozen requests at once, where a disk serves many more.
static void *configure(struct fuse_conn_info *connection, struct fuse_config *config) {
  connection->max_background = connection->congestion_threshold = 256;
  return NULL;
}

static void end_delay(int signal) { delay_us = 0; }

int main(int count, char **words) {
  if (count != 4 || (backing = open(words[1], O_RDWR | O_DIRECT)) < 0) return 2;
  delay_us = atoi(words[3]);
  signal(SIGUSR1, end_delay);
  struct fuse_operations operations = {.init = configure, .getattr = describe, .read = slow_read, .write = plain_write};
  char *options[] = {words[0], "-f", "-o", "max_threads=256,max_idle_threads=256", words[2]};
  return fuse_main(5, options, &operations, NULL);
}
