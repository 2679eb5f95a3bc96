# A CSI driver whose mounts outlive it

This feature was removed before its release. The Git history has its code and documentation.

**Problem.** Pods need volumes, caches and outputs, but a FUSE mount dies with its process, and a container runtime kills the whole cgroup of a driver.
CSI also never says whether a pod has succeeded. The options below were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a mount's process run? | In the node's namespaces and a cgroup of its own for each pod | In the driver's image: the runtime deletes that root file system under the process. In the pod's cgroup: its path depends on the kubelet's cgroup driver, and the pod's CPU limit would delay renewals. A pod for each mount: needs rights in the API server, and a second pod start for each job |
| What is the image? | Any with `chroot`; the driver is the node's program | An image of our own: the mounts need the node's package anyway, and two versions would have to agree |
| How is the logic reused? | A small program that calls `make_mount_requests` and `serve_mount` | Running `ramvol mount --detach`: it neither creates a shared volume nor takes `--user`, and attributes would become arguments |
| How does a pod ask for the publication? | A static program and a socket of the mount process, in a `control` volume | A marker file that the driver reads at the unmount: the pod has ended by then, and cannot learn of a failure. A file or an ioctl in the volume itself: the request would be a user of the mount that it ends, and the build step could not be denied it. A relay through the driver: fails during its restart, and delays the news of a killed requester |
| How can any user write? | The mount shows a private root directory as 0777 | `chmod`: it is a change, so every pod would publish its cache again, and the output would be open to all users of other machines. `fsGroup`: the kubelet would walk and change every file |
| Registration | The driver serves the kubelet's two calls itself | The usual sidecar: a second image for 20 lines |

**Found while reading the client.** A token carries addresses of nodes, which the client adds to its seeds. With a pod's Secret as the source, a customer could have
made a root process in the node's network connect anywhere, and talk to a cluster of their own. The mount process now removes them, and refuses a volume's token, which is a whole route.

**The kubelet under emulation.** etcd, the API server, the scheduler, the DaemonSet controller, containerd and the kubelet were ready after 27 s with 4 emulated CPUs, and after 63 s with one
(one run each, on a busy host). A trivial pod then took about 7 s with 4 CPUs. The first choice was therefore 4, but one of 7 such boots died of the `Oops: int3` that `kernel-guests.md` describes.
So the default is one CPU, with which the five tests took 595 s.
Remounting the guest's `/run` with `noexec`, as systemd has it, made the guest panic at its end, because it powers off with a program from there. Only the driver's state directory is `noexec` now.

**What the tests catch.** Each of these changes made a test fail: keeping the token's addresses (the other cluster got the volume), publishing without the client's confirmation,
mounting an ended output again, not showing the root directory as 0777, and, under the kubelet, leaving the mount processes in the driver's cgroup.
