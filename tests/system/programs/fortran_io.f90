! Usage: fortran_io stream|direct write|verify RANK RANK_COUNT
! Writes or verifies the records RANK + 1, RANK + 1 + RANK_COUNT, ... of ./output.
program fortran_io
  implicit none
  integer, parameter :: record_count = 600, value_count = 1251
  integer :: values(value_count), expected_values(value_count)
  integer :: unit, record, record_size, rank, rank_count, index
  character(len=16) :: access_mode, operation, text

  call get_command_argument(1, access_mode)
  call get_command_argument(2, operation)
  call get_command_argument(3, text)
  read (text, *) rank
  call get_command_argument(4, text)
  read (text, *) rank_count

  inquire (iolength=record_size) values
  if (access_mode == 'stream') then
    open (newunit=unit, file='output', access='stream', form='unformatted')
  else
    open (newunit=unit, file='output', access='direct', form='unformatted', recl=record_size)
  end if

  do record = rank + 1, record_count, rank_count
    expected_values = [(record * value_count + index, index=1, value_count)]
    if (operation == 'write' .and. access_mode == 'stream') then
      write (unit, pos=(record - 1) * record_size + 1) expected_values
    else if (operation == 'write') then
      write (unit, rec=record) expected_values
    else
      if (access_mode == 'stream') then
        read (unit, pos=(record - 1) * record_size + 1) values
      else
        read (unit, rec=record) values
      end if
      if (any(values /= expected_values)) error stop 'a record differs from its expected values'
    end if
  end do
  close (unit)
end program fortran_io
