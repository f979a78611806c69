# Keeps each node's mark in its pod, as the `restricted` policy demands. Replacing a pod then counts as a reboot.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: waybill
spec:
  template:
    spec:
      volumes:
        - name: mark
          hostPath: null
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
