package io.cedarline.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.json.Json;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventId;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.event.Origin;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FeedEventTest {
  private static final UUID ANY_UUID = new UUID(0, 1);
  private static final EventId ID = new EventId(new ShardId(ANY_UUID, HashRange.ALL), 1207);
  private static final byte[] BEFORE = "{\"price\":1800}".getBytes(UTF_8);

  private static String renderEvent(Event event, boolean includeBefore) {
    ConsumerConfig consumer = TestConsumers.createConsumer(ANY_UUID, ANY_UUID, includeBefore);
    return new String(new EventRenderer(consumer).renderEvent(event).json(), UTF_8);
  }

  @Test
  void imagesAreCopiedUnchanged() {
    byte[] after = "{\n  \"price\": 15.00\n}\n".getBytes(UTF_8);
    Event event =
        new Event(ID, Origin.CLIENT, EventType.UPDATE, 1, "L42", 3, 99, "k", after, BEFORE);
    assertThat(renderEvent(event, true))
        .isEqualTo(
            """
            {"event_id":"00000000-0000-0000-0000-000000000001_00000000-ffffffff_1207",\
            "index":"listings","id":"L42","op":"update","origin":"client","seq_no":1207,\
            "version":3,"timestamp":99,"idempotency_key":"k","after":{
              "price": 15.00
            }
            ,"before":{"price":1800}}\
            """);
  }

  @Test
  void idAndKeyAreEscapedAndBeforeNeedsOptingIn() throws IOException {
    String text = "\"},\\\n\0自行车🚲";
    Event event =
        new Event(ID, Origin.EXPIRY, EventType.DELETE, 1, text, 3, 99, text, null, BEFORE);
    JsonNode json = Json.MAPPER.readTree(renderEvent(event, false));
    assertThat(json.get("id").asText()).isEqualTo(text);
    assertThat(json.get("idempotency_key").asText()).isEqualTo(text);
    assertThat(json.get("after").isNull()).isTrue();
    assertThat(json.has("before")).isFalse();
  }

  @Test
  void inheritedAndOwnEventsKeepTheirOwnIds() throws IOException {
    EventRenderer renderer =
        new EventRenderer(TestConsumers.createConsumer(ANY_UUID, ANY_UUID, false));
    for (EventId id : List.of(ID, new EventId(ID.shard().getChildren().getLast(), 1208))) {
      Event event = new Event(id, Origin.CLIENT, EventType.DELETE, 1, "a", 3, 99, null, null, null);
      assertThat(Json.MAPPER.readTree(renderer.renderEvent(event).json()).get("event_id").asText())
          .isEqualTo(id.toString());
    }
  }
}
