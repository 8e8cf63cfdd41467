package io.cedarline.server.operations;

import static io.cedarline.http.Method.POST;

import io.cedarline.common.security.Role;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.shardhost.housekeeping.ClockJumpExchange;

/** Lets an operator confirm a jump of the nodes' wall clocks. */
public record ClockRoutes(ClockJumpExchange clockJumps) {
  public void register(Router router) {
    router.add(
        Route.of(Role.ADMIN, POST)
            .at("/_cluster/confirm_clock")
            .handledBy(
                _ -> clockJumps.confirmClocks().thenApply(_ -> RestResponse.ofAcknowledged())));
  }
}
