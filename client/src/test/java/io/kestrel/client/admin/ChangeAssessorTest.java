package io.kestrel.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
  @CsvSource({"7,COMPLETED", "8,WAITING"})
  void waitsForAMemberThatMayHaveBeenDropped(int retiringCount, ChangeProgress.State expected) {
    List<Configuration> configurations =
        new ScriptedNetwork(
                new VirtualScheduler(), index -> "replica-" + index + ":7000", 4, retiringCount)
            .getGenesis()
            .getConfigurations();
    ClusterMembership.Builder cluster = ClusterMembership.newBuilder();
    for (Voter voter : configurations.get(1).voters()) {
      cluster.addMembers(
          MemberStatus.newBuilder()
              .setMember(ByteString.copyFrom(voter.member().toBytes()))
              .setRole(MemberStatus.MemberRole.MEMBER_ROLE_RETIRING));
    }
    ChangeAssessor assessor =
        new ChangeAssessor(
            Membership.newBuilder().addClusters(cluster).build(), view -> configurations.get(0));
    Command removal =
        new Command(
            new Scope.RegionScope(0),
            0,
            List.of(new MemberOperation.RemoveMember("oldest", false)));

    assertThat(assessor.assessCommand(removal).state()).isEqualTo(expected);
  }
}
