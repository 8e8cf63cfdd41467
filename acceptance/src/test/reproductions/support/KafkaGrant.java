import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.resource.*;

/** Arguments: SERVERS TOPIC:OPERATION... Allows each operation to every user. */
public class KafkaGrant {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      for (int i = 1; i < arguments.length; i++) {
        String[] parts = arguments[i].split(":");
        var topic = new ResourcePattern(ResourceType.TOPIC, parts[0], PatternType.LITERAL);
        var entry = new AccessControlEntry("User:*", "*", AclOperation.valueOf(parts[1]), AclPermissionType.ALLOW);
        admin.createAcls(List.of(new AclBinding(topic, entry))).all().get();
      }
    }
  }
}
