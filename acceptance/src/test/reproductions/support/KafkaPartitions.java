import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Arguments: SERVERS TOPIC [COUNT]. Raises the partition count, or prints each record's key and partition. */
public class KafkaPartitions {
  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    if (arguments.length > 2) {
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(Integer.parseInt(arguments[2])))).all().get();
      }
      return;
    }
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "isolation.level", "read_committed");
    try (var reader = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      var partitions = reader.partitionsFor(topic).stream().map(each -> new TopicPartition(topic, each.partition())).toList();
      reader.assign(partitions);
      reader.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = reader.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> reader.position(each) < endOffsets.get(each))) {
        reader.poll(Duration.ofMillis(100)).forEach(record -> System.out.println(record.key() + " " + record.partition()));
      }
    }
  }
}
