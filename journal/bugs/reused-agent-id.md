# A process with the id of a killed agent is taken for it

An independent test of the kernel adapter, model-labelled, killed idle agents and gave their ids to applications. Their `fstat` showed the mode, link count
and mtime from before a remote change, for 3 of 4 agents.

Cause: `KernelAgent::is_sender_of` compared only the process id, and the daemon noticed an agent's exit only at its next command.

Fix: a request with that id is the agent's only while its socket has not hung up. The kernel closes that socket before it frees the id, and a killed agent
cannot exit before the reply to a request that the daemon has read. Cost: one `poll` for each request of an agent.

Test: `test_process_with_the_id_of_a_killed_agent_gets_current_attributes`, which fails without the fix.
