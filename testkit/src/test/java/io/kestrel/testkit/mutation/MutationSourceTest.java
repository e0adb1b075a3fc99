package io.kestrel.testkit.mutation;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;

/** Finds in a second the mutations that a change of the source has outdated. */
class MutationSourceTest {
  @Test
  void everyMutationMatchesItsSourceOnce() {
    assertSoftly(
        softly -> {
          for (Mutation mutation : MutationCatalog.listMutations()) {
            softly
                .assertThatCode(mutation::createSource)
                .as(mutation.name())
                .doesNotThrowAnyException();
          }
        });
  }
}
