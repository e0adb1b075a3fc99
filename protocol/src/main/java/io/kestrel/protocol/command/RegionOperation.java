package io.kestrel.protocol.command;

import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A change of the set of clusters or of their roles, which the network's operators sign. */
public sealed interface RegionOperation extends Operation {
  int MAX_CLUSTER_ID = 0xffff;

  @Override
  default boolean isAllowedIn(Scope scope) {
    return scope.equals(Scope.NETWORK);
  }

  /**
   * Lists a pending cluster under the next unused ID. It joins the topology, last in preference
   * order, once all its members are ready and complete.
   *
   * @param clusterId the ID that its replicas have; the operation fails unless that is the next
   *     one. It needs rules version 4.
   * @param isAcceptor its role from then on. False needs {@code clusterId} and rules version 6.
   */
  record AddRegion(
      String name,
      String engineName,
      OperatorSet operators,
      List<Member> members,
      @Nullable Integer clusterId,
      boolean isAcceptor)
      implements RegionOperation {

    public AddRegion {
      members = List.copyOf(members);
      GenesisCluster.validateDefinition(name, engineName, members);
      if (clusterId != null) {
        Arguments.requireClusterId("clusterId", clusterId);
      } else if (!isAcceptor) {
        throw new IllegalArgumentException("clusterId=null, expected an ID for a non-acceptor");
      }
    }

    public AddRegion(
        String name,
        String engineName,
        OperatorSet operators,
        List<Member> members,
        @Nullable Integer clusterId) {
      this(name, engineName, operators, members, clusterId, /* isAcceptor= */ true);
    }

    public AddRegion(String name, String engineName, OperatorSet operators, List<Member> members) {
      this(name, engineName, operators, members, null);
    }

    static AddRegion decodeFieldsWithId(ByteReader reader, boolean isAcceptor) {
      AddRegion fields = decodeFields(reader);
      return new AddRegion(
          fields.name,
          fields.engineName,
          fields.operators,
          fields.members,
          reader.readShort(),
          isAcceptor);
    }

    static AddRegion decodeFields(ByteReader reader) {
      return new AddRegion(
          reader.readString(Names.MAX_NAME_BYTES),
          reader.readString(Names.MAX_NAME_BYTES),
          OperatorSet.decode(reader),
          reader.readList(Configuration.MAX_VOTER_COUNT, Member::decode));
    }

    @Override
    public OperationType getType() {
      if (!isAcceptor) {
        return OperationType.ADD_NON_ACCEPTOR_REGION;
      }
      return clusterId == null ? OperationType.ADD_REGION : OperationType.ADD_REGION_WITH_ID;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeString(name).writeString(engineName).write(operators);
      writer.writeList(members);
      if (clusterId != null) {
        writer.writeShort(clusterId);
      }
    }
  }

  /** Drops a cluster that is still pending. */
  record CancelRegion(int clusterId) implements RegionOperation {

    public CancelRegion {
      Arguments.requireClusterId("clusterId", clusterId);
    }

    static CancelRegion decodeFields(ByteReader reader) {
      return new CancelRegion(reader.readShort());
    }

    @Override
    public OperationType getType() {
      return OperationType.CANCEL_REGION;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeShort(clusterId);
    }
  }

  /** Ends a cluster's chain at the cut that orders this operation, and moves its banks. */
  record RetireRegion(int clusterId, int successorId) implements RegionOperation {

    public RetireRegion {
      Arguments.requireClusterId("clusterId", clusterId);
      Arguments.requireClusterId("successorId", successorId);
    }

    static RetireRegion decodeFields(ByteReader reader) {
      return new RetireRegion(reader.readShort(), reader.readShort());
    }

    @Override
    public OperationType getType() {
      return OperationType.RETIRE_REGION;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeShort(clusterId).writeShort(successorId);
    }
  }

  /**
   * Makes {@code clusterIds} the acceptors from the next network epoch on.
   *
   * @param networkEpoch the current one; the operation fails in any other
   * @param clusterIds in ascending order
   */
  record SetAcceptors(int networkEpoch, List<Integer> clusterIds) implements RegionOperation {
    public SetAcceptors {
      clusterIds = List.copyOf(clusterIds);
      Arguments.requireInRange("networkEpoch", networkEpoch, 0, Integer.MAX_VALUE);
      Arguments.requireInRange(
          "acceptorCount", clusterIds.size(), 1, ChainHeights.MAX_CLUSTER_COUNT);
      clusterIds.forEach(clusterId -> Arguments.requireClusterId("clusterId", clusterId));
      if (!clusterIds.equals(List.copyOf(new TreeSet<>(clusterIds)))) {
        throw new IllegalArgumentException(
            "clusterIds=" + clusterIds + ", expected distinct IDs in ascending order");
      }
    }

    static SetAcceptors decodeFields(ByteReader reader) {
      return new SetAcceptors(
          reader.readNonNegativeInt("networkEpoch"), Topology.readClusterIds(reader));
    }

    @Override
    public OperationType getType() {
      return OperationType.SET_ACCEPTORS;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
      writer.writeInt(networkEpoch);
      Topology.writeClusterIds(writer, clusterIds);
    }
  }
}
