name: ramvol
description: Mounts a ramvol cache, output or volume for the later steps of a job
inputs:
  path:
    description: The directory to mount on. Keep it outside the checkout, such as in runner.temp
    required: true
  key:
    description: Mounts a private clone of this cache key, and publishes it at the end of the job
  restore-keys:
    description: Fallback keys, one on each line. One that ends in * is a prefix
  output:
    description: Mounts an empty directory, and publishes it under this name at the end of the job
  volume:
    description: Mounts this volume read-only, such as the output of an earlier job
  publish:
    description: When to publish. success, completion (also after a failed step) or never
    default: success
  merge:
    description: Adds the changed files of a cache to what other jobs have published meanwhile
    default: 'false'
  required:
    description: Fails if the cluster cannot provide the cache, instead of starting empty
    default: 'false'
  replace:
    description: Lets an output replace the volume that has its name
    default: 'false'
  size:
    description: The quota of a cache or an output, such as 4GiB
  ttl:
    description: Deletes the key or output this long after its last use, such as 24h
  wait:
    description: Waits this long for the volume to exist, such as 10m
  job-status:
    description: Do not set this. The runner evaluates it again for the post step
    default: ${{ job.status }}
outputs:
  cache-hit:
    description: true if the cache was restored from `key` itself, and else false
  restored-key:
    description: The key that was restored, or an empty string
  path:
    description: The absolute path of the directory
runs:
  using: node20
  main: mount.cjs
  post: unmount.cjs
  post-if: always()
