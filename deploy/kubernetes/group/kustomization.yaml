# What every group has. Each directory in ../groups gives this a name.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - group.yaml
