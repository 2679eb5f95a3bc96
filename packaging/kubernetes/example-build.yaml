# Restores a cache, builds an output, and publishes both if the build succeeds.
apiVersion: v1
kind: Pod
metadata:
  name: build
spec:
  restartPolicy: Never
  nodeSelector: {ramvol-csi: "true"}
  securityContext: {runAsUser: 1000, runAsGroup: 1000}
  # The container `publish` starts only after this one has exited with 0, and has no process left.
  initContainers:
    - name: build
      image: docker.io/library/busybox:1.37
      command: [sh, -ec, "date >> /cache/builds; wc -l < /cache/builds > /out/build-count"]
      volumeMounts:
        - {name: cache, mountPath: /cache}
        - {name: out, mountPath: /out}
  containers:
    - name: publish
      image: docker.io/library/busybox:1.37
      command: [/ramvol/publish, out, cache]
      terminationMessagePolicy: FallbackToLogsOnError
      volumeMounts:
        - {name: control, mountPath: /ramvol}
  volumes:
    - name: cache
      csi:
        driver: ramvol
        nodePublishSecretRef: {name: ramvol}
        volumeAttributes: {cache: "example/pr-7,example/main", options: "size=256MiB"}
    - name: out
      csi:
        driver: ramvol
        nodePublishSecretRef: {name: ramvol}
        volumeAttributes: {output: example, options: "size=256MiB,ttl=24h,replace"}
    - name: control
      csi:
        driver: ramvol
        volumeAttributes: {control: "true"}
