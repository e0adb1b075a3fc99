package io.kestrel.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.AgreedMembership;
import io.kestrel.client.Verified;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.VirtualScheduler;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeAssessorTest {
  @ParameterizedTest
  @CsvSource({
    "7,0,2,COMPLETED,can be switched off",
    "8,0,2,COMPLETED,may still hold keys",
    "7,0,1,WAITING,keep its disk",
    "8,0,1,WAITING,keep its disk",
    "7,1,3,WAITING,Keep its disk"
  })
  void releasesAnUnlistedMemberOnlyIfVotersOfItsRegionStoreTheHistory(
      int retiringCount,
      int sourceClusterId,
      int storingCount,
      ChangeProgress.State expectedState,
      String expectedText) {
    List<Configuration> configurations =
        new ScriptedNetwork(
                new VirtualScheduler(), index -> "replica-" + index + ":7000", 4, retiringCount)
            .getGenesis()
            .getConfigurations();
    ClusterMembership.Builder cluster =
        ClusterMembership.newBuilder().setState(ClusterMembership.State.STATE_ACTIVE);
    for (Voter voter : configurations.get(1).voters()) {
      cluster.addMembers(
          MemberStatus.newBuilder()
              .setMember(ByteString.copyFrom(voter.member().toBytes()))
              .setRole(MemberStatus.MemberRole.MEMBER_ROLE_RETIRING));
    }
    Configuration source = configurations.get(sourceClusterId);
    Membership view =
        Membership.newBuilder()
            .addClusters(cluster)
            .setStoresHistory(storingCount >= source.getWeakQuorumSize())
            .build();
    Command removal =
        new Command(
            new Scope.RegionScope(0),
            0,
            List.of(new MemberOperation.RemoveMember("oldest", false)));

    ChangeProgress progress =
        ChangeAssessor.assessProgress(
            removal,
            0,
            new Verified<>(new AgreedMembership(view, source, storingCount, 0, 0), null),
            List.of());

    assertThat(progress.state()).isEqualTo(expectedState);
    assertThat(progress.description()).contains(expectedText);
  }
}
