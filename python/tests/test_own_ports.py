import pytest
from conftest import NODE_PORT_OFFSETS, own_ports


@pytest.mark.parametrize("processes", [1, 10, 11, 40, 136])
def test_no_two_processes_of_a_parallel_run_have_a_port_in_common(processes):
    shares = [own_ports(process, processes) for process in range(processes)]
    ports = [port + offset for share in shares for port in share for offset in NODE_PORT_OFFSETS]
    assert len(set(ports)) == len(ports)
    assert min(map(len, shares)) >= 21
