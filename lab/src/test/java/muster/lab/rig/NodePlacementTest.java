package muster.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodePlacementTest {
  @Test
  void nodesAreDealtToTheMachinesThatCarryTheirSort() {
    NodePlacement placement = NodePlacement.parse(List.of("a hubs", "", "# spare", "b", "c units"));
    assertThat(placement.hubsOn(0, 5)).containsExactly(0, 2, 4);
    assertThat(placement.hubsOn(2, 5)).isEmpty();
    assertThat(placement.hostOfHub(3)).isEqualTo("b");
    assertThat(placement.unitsOn(0, 4)).isEmpty();
    assertThat(placement.unitsOn(2, 4)).containsExactly(1, 3);
  }

  @Test
  void aBadHostsFileIsRefused() {
    assertThatThrownBy(() -> NodePlacement.parse(List.of("a", "b hub")))
        .hasMessageContaining("line 2");
    assertThatThrownBy(() -> NodePlacement.parse(List.of("a hubs")))
        .hasMessageContaining("one units");
  }
}
