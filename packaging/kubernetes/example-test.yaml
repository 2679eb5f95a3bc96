# Reads the output of example-build.yaml. The pod starts once that has been published.
apiVersion: v1
kind: Pod
metadata:
  name: test
spec:
  restartPolicy: Never
  nodeSelector: {ramvol-csi: "true"}
  securityContext: {runAsUser: 2000, runAsGroup: 2000}
  containers:
    - name: test
      image: docker.io/library/busybox:1.37
      command: [cat, /in/build-count]
      volumeMounts:
        - {name: in, mountPath: /in}
  volumes:
    - name: in
      csi:
        driver: ramvol
        readOnly: true
        nodePublishSecretRef: {name: ramvol}
        volumeAttributes: {volume: example, wait: 1m}
