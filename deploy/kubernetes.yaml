# One region of four voters; docs/containers.md has the steps. Edit the region's name, the domain,
# the image and the volume's size.
apiVersion: v1
kind: Service
metadata:
  name: lagos
spec:
  clusterIP: None
  # A replica becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: kestrel, region: lagos}
  ports:
    - {name: peer-tcp, port: 7100, protocol: TCP}
    - {name: peer-udp, port: 7100, protocol: UDP}
    - {name: api, port: 7200}
    - {name: metrics, port: 7300}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lagos
spec:
  maxUnavailable: 1
  # AlwaysAllow would evict every voter while a backfill makes all of them unready.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app: kestrel, region: lagos}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lagos
spec:
  serviceName: lagos
  replicas: 4
  # No replica is ready without a quorum, so they must start together.
  podManagementPolicy: Parallel
  # RollingUpdate ignores the disruption budget, and would stop a voter while another is down.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: kestrel, region: lagos}
  template:
    metadata:
      labels: {app: kestrel, region: lagos}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # Always would make the keys on the volume writable by the group, which the replica refuses.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: kestrel, region: lagos}
      initContainers:
        - name: init
          image: &image kestrel:0.6.0
          command: [/opt/kestrel/deploy/init-replica]
          args:
            - $(NAME)
            - /etc/kestrel/keys
            - /etc/kestrel/network/genesis.toml
            - --directory=/var/lib/kestrel/replica
            - --region=lagos
            - --peer-address=$(NAME).$(DOMAIN):7100
            - --api-address=$(NAME).$(DOMAIN):7200
            - --metrics-address=0.0.0.0:7300
          env:
            - name: NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # The other regions and the banks must resolve and reach NAME.DOMAIN.
            - {name: DOMAIN, value: lagos.kestrel.svc.cluster.local}
          securityContext: &container_security
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: data, mountPath: /var/lib/kestrel}
            - {name: network, mountPath: /etc/kestrel/network, readOnly: true}
            - {name: keys, mountPath: /etc/kestrel/keys, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      containers:
        - name: replica
          image: *image
          args: [server, --config, /var/lib/kestrel/replica/replica.toml]
          securityContext: *container_security
          volumeMounts: *mounts
          resources:
            # A CPU limit would pause the replica at the end of each quota period.
            requests: {cpu: "3", memory: 4Gi}
            limits: {memory: 4Gi}
          startupProbe:
            httpGet: {path: /livez, port: 7300}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: 7300}
            timeoutSeconds: 5
            failureThreshold: 6
          # The disruption budget counts ready pods, so the first failure must count.
          readinessProbe:
            httpGet: {path: /readyz, port: 7300}
            periodSeconds: 1
            failureThreshold: 1
            successThreshold: 3
      volumes:
        - name: network
          configMap: {name: kestrel-network, optional: true}
        - name: keys
          secret: {secretName: lagos-keys, optional: true, defaultMode: 0440}
        - name: temporary
          emptyDir: {sizeLimit: 256Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
