# Background work yields to transfers
