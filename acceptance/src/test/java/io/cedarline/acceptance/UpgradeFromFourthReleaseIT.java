package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** Opens the data and restores the backup of release 0.4.0. */
class UpgradeFromFourthReleaseIT extends UpgradeIT {
  UpgradeFromFourthReleaseIT() {
    super("0.4.0", 3);
  }

  /** Removes the throttle of the stored task on {@code index}, and returns its final status. */
  private JsonNode finishTask(String index) throws Exception {
    String task = readExpectedText(index + ".task");
    // The task may have ended since the start, so the response can be an error.
    cluster
        .getClient()
        .send("POST", "/_update_by_query/" + task + "/_rethrottle?requests_per_second=-1", "");
    waitUntil(
        "the end of task " + task,
        () -> sendRequest("GET", "/_tasks/" + task, "").get("completed").asBoolean());
    return sendRequest("GET", "/_tasks/" + task, "");
  }

  @Test
  void finishesAStoredTaskWithOneChangeOfEachMatch() throws Exception {
    assertThat(finishTask("term-task").at("/response/updated").asInt()).isEqualTo(3);

    for (int id = 1; id <= 3; id++) {
      assertThat(sendRequest("GET", "/term-task/_doc/" + id, "").at("/_source/price").asInt())
          .isEqualTo(11);
    }
  }

  @Test
  void endsAStoredTaskWithAPhrasePrefixBeforeItsNextBatch() throws Exception {
    JsonNode response = finishTask("prefix-task").get("response");

    assertThat(response.at("/failures/0/cause/reason").asText()).contains("phrase prefix");
    // Release 0.4.0 wrote one batch at the start, and one after its own restart.
    assertThat(response.get("updated").asInt()).isEqualTo(2);
    assertThat(sendRequest("GET", "/prefix-task/_doc/3", "").at("/_source/price").asInt())
        .isEqualTo(10);
  }
}
