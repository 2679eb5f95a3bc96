# `syncfs` saved nothing on a kernel without `CONFIG_BLK_DEV_WRITE_MOUNTED`

**Found by** the first run of the `fuseblk` tests in a guest.

**Symptom.** The mount logged `Device or resource busy`, and took the type `fuse`.

**Cause.** It kept its loop device open for writing. Such a kernel refuses to mount that device.

**Fix.** It keeps a read-only descriptor, once the device is configured.

**Test.** `test_file_syncfs_and_unmount.py` on the guest kernel `latest`, where four tests failed.
