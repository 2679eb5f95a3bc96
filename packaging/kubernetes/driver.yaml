# The CSI driver of ramvol. See /usr/share/doc/ramvol/docs/kubernetes.md.
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: ramvol
spec:
  attachRequired: false
  volumeLifecycleModes: [Ephemeral]
  # Otherwise the kubelet would change the group of every file of a cache or a shared volume.
  fsGroupPolicy: None
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: ramvol-csi
  namespace: kube-system
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ramvol-csi}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ramvol-csi}
    spec:
      # Give this label to each node that has the package ramvol-csi.
      nodeSelector: {ramvol-csi: "true"}
      tolerations: [{operator: Exists}]
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      # The processes of the mounts outlive this pod, so they must be in none of its namespaces.
      hostPID: true
      hostIPC: true
      hostNetwork: true
      containers:
        - name: driver
          # The image provides only chroot. The driver is the node's own /usr/bin/ramvol-csi.
          image: docker.io/library/busybox:1.37
          command: [chroot, /proc/1/root, /usr/bin/nsenter, --target=1, --mount, --cgroup, --uts]
          args:
            - /usr/bin/ramvol-csi
            - --node-name=$(NODE_NAME)
            - --seeds=$(SEEDS)
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: SEEDS
              valueFrom:
                configMapKeyRef: {name: ramvol-csi, key: seeds}
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
