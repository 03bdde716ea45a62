package io.cellfleet.simulator.fleet;

import io.cellfleet.core.FleetNode;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.spi.NodeEnvironment;

/** Creates the node under test. Tests pass faulty nodes to show that each invariant can fail. */
public interface NodeFactory {
  NodeFactory PRODUCTION = FleetNode::new;

  Node createNode(NodeConfig config, NodeEnvironment environment);
}
