/* A slow or hung disk for a program that preloads this. Each fsync first waits for as many
 * milliseconds as the file $STALL_FILE says, and looks at the file again while it waits. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { STEP_MS = 10 };

static long stall_ms(void) {
  const char *path = getenv("STALL_FILE");
  FILE *file = path ? fopen(path, "re") : NULL;
  long ms = 0;
  if (file) {
    if (fscanf(file, "%ld", &ms) != 1) ms = 0;
    fclose(file);
  }
  return ms;
}

static int stalled(long call, int fd) {
  for (long waited = 0; waited < stall_ms(); waited += STEP_MS) usleep(STEP_MS * 1000);
  return (int)syscall(call, fd);
}

int fsync(int fd) { return stalled(SYS_fsync, fd); }
int fdatasync(int fd) { return stalled(SYS_fdatasync, fd); }
