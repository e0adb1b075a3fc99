package io.kestrel.core.stage;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.List;

/** Execution's calls to the owner of the connections, which is ordering. */
public interface PeerControl {
  /** Adds the voters of a configuration that was proved ahead of this replica's chains. */
  void addDiscovered(Configuration configuration);

  /** Permits connections to the last voters of retired clusters, which do not become peers. */
  void addRetiredSources(List<Member> members);

  /** Hands over the leadership, and then sends only what the repair of a diverged state needs. */
  void stopVoting();
}
