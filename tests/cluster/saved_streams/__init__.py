"""What a client has received outlasts crashes, lost disks and upgrades."""
